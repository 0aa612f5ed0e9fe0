package links

import "testing"

func TestOnlyScriptsThatCanNameAURLAreLexed(t *testing.T) {
	for script, want := range map[string]bool{
		`import a from "./a"`: true, `import"./a"`: true, `x=import ("./a")`: true, `new URL("a",import.meta.url)`: true,
		`export*from"./a"`: true, "export\n{a} from './a'": true, `export /**/ * from "./a"`: true, `window.open("a")`: true, `module.exports=1;import"./a"`: true,
		`module.exports={}`: false, `a.style="b:c !important"`: false, `export default 1`: false, `report(1)`: false, `import`: false, ``: false,
	} {
		if got := mayNameURLs([]byte(script)); got != want {
			t.Errorf("%s: got %v", script, got)
		}
	}
}
