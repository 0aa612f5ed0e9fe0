package httpapi

import (
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

// checkParameters refuses a query of which some part would be passed over, since the answer would be taken for the one that was asked for.
// WASAPI is left out: its clients are written for several servers, and send what any of those knows.
func (router *Router) checkParameters(ctx huma.Context, next func(huma.Context)) {
	if op := ctx.Operation(); strings.HasPrefix(op.Path, "/v1/") {
		if err := checkQuery(ctx.URL().RawQuery, op); err != nil {
			router.refuse(ctx, err)
			return
		}
	}
	next(ctx)
}

func checkQuery(raw string, op *huma.Operation) error {
	if raw == "" {
		return nil
	}
	query, err := url.ParseQuery(raw)
	if err != nil {
		return Invalid("query", "%.100v; percent-encode each value", err)
	}
	isList := map[string]bool{}
	for _, p := range op.Parameters {
		if p.In == "query" {
			isList[p.Name] = p.Schema.Type == huma.TypeArray
		}
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch list, known := isList[name]; {
		case !known && len(isList) == 0:
			return Invalid("query."+name, "this call takes no parameters")
		case !known:
			return Invalid("query."+name, "this call takes only %s", strings.Join(slices.Sorted(maps.Keys(isList)), ", "))
		case !list && len(slices.Compact(query[name])) > 1:
			return Invalid("query."+name, "it can have only one value")
		case op.Method == http.MethodPut && query.Get(name) == "": // It would get its default, and "?preview" would replace what is stored.
			return Invalid("query."+name, "give it a value, or leave it out")
		}
	}
	return nil
}

// A Choice is a parameter for which false differs from being left out.
type Choice struct{ Value, Sent bool }

// Schema implements huma.SchemaProvider.
func (Choice) Schema(huma.Registry) *huma.Schema { return &huma.Schema{Type: huma.TypeBoolean} }

// Receiver implements huma.ParamWrapper.
func (c *Choice) Receiver() reflect.Value { return reflect.ValueOf(&c.Value).Elem() }

// OnParamSet implements huma.ParamReactor.
func (c *Choice) OnParamSet(sent bool, _ any) { c.Sent = sent }
