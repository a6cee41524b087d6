package objects

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// newClient follows the variables that AWS's own tools read.
func newClient(timeout time.Duration) (*minio.Core, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must have only a scheme, a host and any port, such as https://storage.example:9000")
	}
	secure := endpoint.Scheme == "https"
	transport, err := newTransport(secure)
	if err != nil {
		return nil, err
	}
	creds, err := findCredentials(&http.Client{Transport: transport, Timeout: timeout})
	if err != nil {
		return nil, err
	}
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds: creds, Secure: secure, Transport: checkedTransport{transport}, Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		// The library retries a number of times, and does not notice a silent server. So bucket.retry does both.
		MaxRetries: 1,
	})
}

func newTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	if bundle := os.Getenv("AWS_CA_BUNDLE"); secure && bundle != "" {
		pem, err := os.ReadFile(bundle)
		if err != nil {
			return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
		}
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("AWS_CA_BUNDLE names %s, which has no certificate", bundle)
		}
	}
	return transport, nil
}

// findCredentials returns the first source that has any. The library's own chain would hide
// why a source failed, and go on to send unsigned requests.
func findCredentials(client *http.Client) (*credentials.Credentials, error) {
	sources := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if roleIsOffered(os.Getenv) {
		sources = append(sources, &credentials.IAM{Client: client})
	}
	failure := errors.New("there are no credentials for the bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE. " +
		"To use the role of an EC2 instance, set AWS_EC2_METADATA_DISABLED=false")
	for _, source := range sources {
		creds := credentials.New(ownClient{source, client})
		found, err := creds.GetWithContext(&credentials.CredContext{Client: client})
		if err == nil && found.AccessKeyID != "" && found.SecretAccessKey != "" {
			return creds, nil
		}
		failure = errors.Join(failure, unlessMissing(err))
	}
	return nil, failure
}

// ownClient has a source make its calls with the given client. The library would renew credentials with the bucket's,
// which refuses every answer that is not S3's.
type ownClient struct {
	credentials.Provider
	client *http.Client
}

func (p ownClient) RetrieveWithCredContext(given *credentials.CredContext) (credentials.Value, error) {
	own := *given
	own.Client = p.client
	return p.Provider.RetrieveWithCredContext(&own)
}

// roleIsOffered reports whether the environment says where to ask for a role's credentials.
// Otherwise the library would ask the address of EC2's metadata service, whoever has that
// address on this network. It does not read AWS_EC2_METADATA_DISABLED itself.
func roleIsOffered(getenv func(string) string) bool {
	named := cmp.Or(getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"))
	return named != "" || strings.EqualFold(getenv("AWS_EC2_METADATA_DISABLED"), "false")
}
