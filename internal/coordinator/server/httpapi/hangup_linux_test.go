package httpapi

import (
	"net"
	"testing"
	"time"
)

// A busy machine only makes the wait longer.
func TestAChangeWithoutAKeyIsGivenUpByTheTimeOfItsArrivalAndNotOfItsReading(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.Write([]byte("POST"))
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	socket.Read(make([]byte, 1)) // So all has arrived.
	time.Sleep(300 * time.Millisecond)
	socket.Read(make([]byte, 3))

	late := admission{conn: &conn{socket: socket}, waited: 50*time.Millisecond - CallTimeout}
	keyed := late
	keyed.key = "key"
	if !late.conn.hungUp(late.patience(Route{})) {
		t.Error("it may still be made")
	}
	if late.conn.hungUp(keyed.patience(Route{})) || late.conn.hungUp(late.patience(Route{Work: IndexScan})) || late.conn.hungUp(time.Hour) {
		t.Error("a change is given up that has a key, or more time")
	}
}
