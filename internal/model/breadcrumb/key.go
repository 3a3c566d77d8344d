package breadcrumb

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"sync"

	"github.com/dalmora-pay/retrace/internal/model"
)

const tokenBytes = aes.BlockSize

// Key encrypts the host keys of one cluster, so that a third party learns nothing from a breadcrumb and a breadcrumb of
// another cluster is recognized. A nil Key stands for an unknown cluster: it writes and verifies no breadcrumb. A Key
// is safe for concurrent use.
type Key struct {
	secret []byte
	cipher cipher.Block
	blocks sync.Pool // Of *[tokenBytes]byte, because an argument of cipher escapes to the heap.
}

// NewKey returns the key of a cluster, or nil if clusterID is empty.
func NewKey(clusterID string) *Key {
	if clusterID == "" {
		return nil
	}
	key, digest := new(Key), sha256.Sum256([]byte("retrace breadcrumb "+clusterID))
	_ = key.setSecret(digest[:16]) // The length is valid.
	return key
}

func (key *Key) setSecret(secret []byte) (err error) {
	key.secret, key.blocks.New = secret, func() any { return new([tokenBytes]byte) }
	key.cipher, err = aes.NewCipher(secret)
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (key *Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, key.secret), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (key *Key) UnmarshalText(text []byte) error {
	secret, err := hex.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return key.setSecret(secret)
}

// AppendToken appends the hexadecimal token of a host: one AES block of the host key and 8 zero bytes. A nil Key
// appends nothing.
func (key *Key) AppendToken(destination []byte, host model.HostKey) []byte {
	if key == nil {
		return destination
	}
	block := key.blocks.Get().(*[tokenBytes]byte)
	defer key.blocks.Put(block)
	clear(block[:])
	binary.BigEndian.PutUint64(block[:], uint64(host))
	key.cipher.Encrypt(block[:], block[:])
	return hex.AppendEncode(destination, block[:])
}

// DecryptToken returns zero unless token is a result of AppendToken.
func (key *Key) DecryptToken(token []byte) model.HostKey {
	if key == nil || len(token) != 2*tokenBytes {
		return 0
	}
	block := key.blocks.Get().(*[tokenBytes]byte)
	defer key.blocks.Put(block)
	if !decodeID((*[8]byte)(block[:]), token[:16]) || !decodeID((*[8]byte)(block[8:]), token[16:]) {
		return 0
	}
	if key.cipher.Decrypt(block[:], block[:]); binary.BigEndian.Uint64(block[8:]) != 0 {
		return 0
	}
	return model.HostKey(binary.BigEndian.Uint64(block[:]))
}
