package main

import (
	"bytes"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

const unsignedPayload = "UNSIGNED-PAYLOAD"

var testCredentials = aws.Credentials{AccessKeyID: "ACME", SecretAccessKey: "acme-secret"}

// newRequest takes headers in the form "Name: value".
func (h *harness) newRequest(method, target, body string, headers ...string) *http.Request {
	request := requireResult(http.NewRequest(method, h.gatewayURL+"/"+target, strings.NewReader(body)))(h.t)
	for _, header := range headers {
		if name, value, isHeader := strings.Cut(header, ":"); isHeader {
			request.Header.Add(name, strings.TrimSpace(value))
		}
	}
	return request
}

func (h *harness) sendRequest(request *http.Request) (status int, body string) {
	response := requireResult(http.DefaultClient.Do(request))(h.t)
	defer response.Body.Close()
	return response.StatusCode, string(requireResult(io.ReadAll(response.Body))(h.t))
}

func (h *harness) sendSignedRequest(method, target, body string, headers ...string) (int, string) {
	request := h.newRequest(method, target, body, headers...)
	h.signRequest(request)
	return h.sendRequest(request)
}

func (h *harness) signRequest(request *http.Request) {
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	err := signer.NewSigner().
		SignHTTP(h.t.Context(), testCredentials, request, unsignedPayload, "s3", s3Region, time.Now())
	require.NoError(h.t, err)
}

// sendPresignedRequest requires a target with a query.
func (h *harness) sendPresignedRequest(method, target, body string) (status int) {
	request := h.newRequest(method, target+"&X-Amz-Expires=600", body)
	signedURL, _, err := signer.NewSigner().
		PresignHTTP(h.t.Context(), testCredentials, request, unsignedPayload, "s3", s3Region, time.Now())
	require.NoError(h.t, err)
	request.URL = requireResult(request.URL.Parse(signedURL))(h.t)
	status, _ = h.sendRequest(request)
	return status
}

func (h *harness) postForm(key, content string, fields map[string]string) (status int) {
	body, contentTypeHeader := h.encodeForm(key, content, fields)
	status, _ = h.sendRequest(h.newRequest(http.MethodPost, *testBucket, body, contentTypeHeader))
	return status
}

func (h *harness) encodeForm(key, content string, fields map[string]string) (encoded, contentTypeHeader string) {
	input := &s3.PutObjectInput{Bucket: testBucket, Key: &key}
	form := requireResult(s3.NewPresignClient(h.s3).PresignPostObject(h.t.Context(), input,
		func(options *s3.PresignPostOptions) {
			for name, value := range fields {
				options.Conditions = append(options.Conditions, map[string]string{name: value})
			}
		}))(h.t)
	maps.Copy(form.Values, fields)
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	for name, value := range form.Values {
		require.NoError(h.t, writer.WriteField(name, value))
	}
	requireResult(io.WriteString(requireResult(writer.CreateFormFile("file", "a.jpg"))(h.t), content))(h.t)
	require.NoError(h.t, writer.Close())
	return body.String(), "Content-Type: " + writer.FormDataContentType()
}
