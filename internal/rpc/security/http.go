package security

import "net/http"

// RequirePermission passes a request to next only if its caller has permission.
func RequirePermission(permission Permission, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := IdentifyConnection(request.TLS).Authorize(permission); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(response, request)
	})
}
