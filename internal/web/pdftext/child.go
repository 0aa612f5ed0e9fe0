package pdftext

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/webassembly"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"

	"github.com/harborlight/fairshare/internal/web/links"
)

// childName is the first argument of a program that is to be the child. So any program that can make a Reader can also be its child.
const childName = "fairshare-pdftext"

const maxTitleBytes = 512

func init() {
	if os.Args[0] != childName {
		return
	}
	if err := serve(); err != nil {
		fmt.Fprintln(os.Stderr, childName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serve() error {
	// If Linux runs out of memory, it ends this process before the parent.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	server := rpc.NewServer()
	memories := newMemories()
	err := server.RegisterName("Engine", engine{sync.OnceValues(func() (pdfium.Pool, error) { return compile(memories) }), memories})
	if err == nil {
		server.ServeConn(pipes{os.Stdin, os.Stdout})
	}
	return err
}

// compile takes seconds of CPU and hundreds of MiB, which a child that gets only pages need not spend.
func compile(memories *memories) (pdfium.Pool, error) {
	defer debug.FreeOSMemory()
	ctx := experimental.WithMemoryAllocator(context.Background(), memories)
	return webassembly.Init(webassembly.Config{
		Context: experimental.WithCompilationWorkers(ctx, min(lanes, runtime.GOMAXPROCS(0))),
		// An instance that is being killed may still count.
		MaxTotal: 2 * lanes, FSConfig: wazero.NewFSConfig(), Stdout: io.Discard, Stderr: io.Discard,
		RuntimeConfig: wazero.NewRuntimeConfig().WithCoreFeatures(api.CoreFeaturesV2 | experimental.CoreFeaturesExceptionHandling).
			WithCloseOnContextDone(true),
	})
}

// A Request is what a Reader sends to its child. Package rpc needs it exported.
type Request struct {
	Content []byte
	// IsPage says that the content is no PDF, and is for links.Text.
	IsPage      bool
	ContentType string

	// The Reader sets these.
	TimeLimit   time.Duration
	MemoryLimit int
}

type engine struct {
	pool     func() (pdfium.Pool, error)
	memories *memories
}

// Read fails only for reasons that are not the PDF's.
func (e engine) Read(request Request, doc *Document) (err error) {
	var pool pdfium.Pool
	if !request.IsPage { // This comes before the clock starts, so that no tenant pays for it.
		if pool, err = e.pool(); err != nil {
			return err
		}
	}
	spent := takeThread()
	defer func() { doc.CPU = spent() }()
	if request.IsPage {
		doc.Title, doc.Text = links.Text(request.Content, request.ContentType)
		return nil
	}
	var instance pdfium.Pdfium
	memory, err := e.memories.with(request.MemoryLimit, func() (err error) {
		instance, err = pool.GetInstance(time.Minute)
		return err
	})
	if err != nil {
		return err
	}
	defer memory.release()
	var text strings.Builder
	done, killed := make(chan struct{}), make(chan struct{})
	go func() { // A busy machine takes longer, and gives the same text.
		defer close(killed)
		awaitLimit(request.TimeLimit, spent, done)
		_ = instance.Kill() // Closing would run more of PDFium, without a limit.
	}()
	defer func() {
		_ = recover() // The library may panic once its instance has been killed.
		doc.Text, doc.IsCut = text.String(), spent() >= request.TimeLimit || memory.isExhausted
		close(done)
		<-killed
	}()
	opened, err := instance.OpenDocument(&requests.OpenDocument{File: &request.Content})
	if err != nil {
		return nil
	}
	if title, err := instance.FPDF_GetMetaText(&requests.FPDF_GetMetaText{Document: opened.Document, Tag: "Title"}); err == nil {
		doc.Title = strings.ToValidUTF8(title.Value[:min(len(title.Value), maxTitleBytes)], "")
	}
	pages, err := instance.FPDF_GetPageCount(&requests.FPDF_GetPageCount{Document: opened.Document})
	for i := 0; err == nil && i < pages.PageCount && text.Len() < links.MaxTextBytes && spent() < request.TimeLimit; i++ {
		// One broken page does not spoil the others.
		if page, err := instance.GetPageText(&requests.GetPageText{Page: requests.Page{ByIndex: &requests.PageByIndex{Document: opened.Document, Index: i}}}); err == nil {
			text.WriteString(hyphens.Replace(page.Text[:min(len(page.Text), links.MaxTextBytes)]) + "\n")
		}
	}
	return nil
}

// awaitLimit returns once a clock that is no faster than real time has reached a limit, or done is closed.
func awaitLimit(limit time.Duration, spent func() time.Duration, done <-chan struct{}) {
	for spent() < limit {
		select {
		case <-done:
			return
		case <-time.After(max(limit-spent(), 10*time.Millisecond)):
		}
	}
}

// hyphens drops the marks that PDFium leaves where it has joined a word across two lines.
var hyphens = strings.NewReplacer("\x02", "", "\ufffe", "")
