package s3test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
)

// Refuse answers with one of S3's errors.
func Refuse(status int, code string) Fault {
	return func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>a test refused this</Message></Error>", code)
	}
}

// Hang never answers.
func Hang(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body) // Only then does the context end when the client leaves.
	<-r.Context().Done()
}

// LoseAnswer lets the request take effect, and then breaks the connection.
func LoseAnswer(_ http.ResponseWriter, r *http.Request, server http.Handler) {
	server.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

// BreakHalfway sends half of the answer's body, and then breaks the connection.
func BreakHalfway(w http.ResponseWriter, r *http.Request, server http.Handler) {
	sendHalf(w, r, server)
	panic(http.ErrAbortHandler)
}

// StallHalfway sends half of the answer's body, and then nothing more.
func StallHalfway(w http.ResponseWriter, r *http.Request, server http.Handler) {
	if withheld := sendHalf(w, r, server); withheld > 0 {
		<-r.Context().Done()
	}
}

func sendHalf(w http.ResponseWriter, r *http.Request, server http.Handler) (withheld int) {
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, r)
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Next(answer.Body.Len() / 2))
	_ = http.NewResponseController(w).Flush()
	return answer.Body.Len()
}

// EveryOther applies fault to the first request of each method and URL, and then to every other one.
func EveryOther(fault Fault) Fault {
	var mu sync.Mutex
	seen := map[string]int{}
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		request := r.Method + r.URL.String()
		mu.Lock()
		seen[request]++
		strike := seen[request]%2 == 1
		mu.Unlock()
		if strike {
			fault(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	}
}
