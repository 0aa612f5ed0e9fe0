package tiles

import "testing"

func TestATileIsKnownByItsNameAndAThumbnailIsNot(t *testing.T) {
	for path, want := range map[string]bool{
		"/m_files/11/2_0.jpeg": true, "/z/TileGroup0/2-0-1.jpg?t=1": true, "/i/1024,0,1024,1024/256,256/0/default.jpg": true,
		"/i/0,1000,1000,412/500,/0/native.jpg": true, "/i/2048%2C2048%2C77%2C90/pct:50/0/default.png": true,
		"/m_files/8/0_0.jpeg": false, "/z/TileGroup0/0-0-0.jpg": false, "/i/full/200,/0/default.jpg": false, "/i/0,0,900,900/200,/0/default.jpg": false,
		"/i/311,742,900,600/full/0/default.jpg": false, "/i/9,9,0,0/full/0/default.jpg": false, "/page_files/logo_1.png": false,
		"/report_files/2/1_1.png": false, "/index_files/2019/05_12.jpg": false, "/user_files/12/345_678.jpg": false,
	} {
		if IsNameOfTile("http://a.test"+path) != want {
			t.Errorf("%s is a tile: %t", path, !want)
		}
	}
}
