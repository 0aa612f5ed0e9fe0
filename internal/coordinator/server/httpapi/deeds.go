package httpapi

// This file says what the audit trail keeps of a call. It keeps no query, no header and no free text of a body, so it can hold no secret.

import (
	"cmp"
	"fmt"
	"net/http"
	"reflect"
	"strings"

	"github.com/harborlight/fairshare/internal/wire"
)

// maxDeedPath is longer than the path of anything that exists.
const maxDeedPath = 2048

// deedOf describes a call whose handler takes in, and answers with an O.
func deedOf[O any](rt Route, caller Caller, path string, in any) *wire.AuditRow {
	status := http.StatusOK
	if _, hasBody := reflect.TypeFor[O]().FieldByName("Body"); !hasBody {
		status = http.StatusNoContent
	}
	return &wire.AuditRow{
		Who: caller.Name, Token: caller.Token.GetId(), Method: rt.Method, Path: path[:min(len(path), maxDeedPath)], Status: int32(cmp.Or(rt.Status, status)),
		Fields: fieldsOf(reflect.ValueOf(in).Elem().FieldByName("Body"), rt.Method == http.MethodPatch),
	}
}

// fieldsOf returns the fields of a body that choose among fixed words, such as "access=public". Of a patch it also names all others that are set.
func fieldsOf(body reflect.Value, isPatch bool) (fields []string) {
	if body = reflect.Indirect(body); body.Kind() != reflect.Struct {
		return nil
	}
	for field, value := range body.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		switch {
		case field.Anonymous && name == "":
			fields = append(fields, fieldsOf(value, isPatch)...)
		case name == "" || name == "-" || value.IsZero():
		case field.Tag.Get("enum") != "" && reflect.Indirect(value).Kind() == reflect.String:
			fields = append(fields, fmt.Sprint(name, "=", reflect.Indirect(value).String()))
		case isPatch:
			fields = append(fields, name)
		}
	}
	return fields
}
