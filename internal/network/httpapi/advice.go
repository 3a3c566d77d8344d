package httpapi

import (
	"context"
	"net/http"
)

type adviceKey struct{}

// WithAdvice makes getAdvice available to AppendAdvice. It returns what an operator must do to end an outage, or "".
func WithAdvice(handler http.Handler, getAdvice func() string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), adviceKey{}, getAdvice)))
	})
}

// AppendAdvice completes the message of a 503 response.
func AppendAdvice(request *http.Request, message string) string {
	if getAdvice, found := request.Context().Value(adviceKey{}).(func() string); found {
		if advice := getAdvice(); advice != "" {
			return message + "; " + advice
		}
	}
	return message
}
