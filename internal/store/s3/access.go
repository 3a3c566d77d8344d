package s3

import (
	"context"
	"errors"
	"net/http"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minio-go/v7"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// CheckAccess puts, gets, lists and deletes one object, under a log ID that only this node uses.
func (bucket *Bucket) CheckAccess(ctx context.Context, nodeName string) error {
	ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(0))
	defer cancel()
	backend := NewBackend(bucket, xxhash.Sum64String("access-check/"+nodeName))
	item, data := object{extent: catalog.Extent{End: 1}}, []byte{0}
	if err := backend.putObject(ctx, item, data); err != nil {
		return err
	}
	return errors.Join(
		backend.getObjectRange(ctx, item, 0, make([]byte, len(data))),
		backend.listObjects(ctx, backend.prefix, "", func(object) bool { return true }),
		backend.deleteObjects(ctx, []object{item}),
	)
}

// IsRefusal reports whether the service rejected the credentials, the region or the bucket, which no retry changes.
func IsRefusal(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch response.StatusCode {
	case http.StatusMovedPermanently, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound:
		return true
	}
	return false
}
