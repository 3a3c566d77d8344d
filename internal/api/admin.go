package api

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/raftgroup"
	"github.com/dalmora-pay/retrace/internal/settings"
)

const maxAdminRequestBytes = 4 << 10

// Membership is the part of *membership.Cluster that operators call.
type Membership interface {
	Initialize(ctx context.Context, shardCount, replicaCount int) error
	SplitShards(ctx context.Context, shardCount int) error
	AddNode(ctx context.Context, address string) error
	RemoveNode(ctx context.Context, name string) error
	ReplaceNode(ctx context.Context, name, newAddress string) error
	DecommissionHost(ctx context.Context, name string) error
	ForceRecovery(ctx context.Context, acceptDataLoss bool) ([]raftgroup.Recovery, error)
	FetchSettings(ctx context.Context) (*settings.Settings, error)
	UpdateSettings(ctx context.Context, update settings.Update) (*settings.Settings, error)
}

type adminRequest struct {
	Shards         int    `json:"shards"`
	Replicas       int    `json:"replicas"`
	Name           string `json:"name"`
	Address        string `json:"address"`
	AcceptDataLoss bool   `json:"accept_data_loss"`
}

func (e endpoints) runAdminOperation(writer http.ResponseWriter, request *http.Request) (err error) {
	var body adminRequest
	if request.ContentLength != 0 && !httpapi.ReadJSON(writer, request, maxAdminRequestBytes, &body) {
		return nil
	}
	ctx, result := request.Context(), map[string]any{}
	operation := request.PathValue("operation")
	httpapi.SetAuditObject(request, strings.Join(strings.Fields(operation+" "+body.Name+" "+body.Address), " "))
	switch operation {
	case "init":
		err = e.Membership.Initialize(ctx, body.Shards, body.Replicas)
	case "split":
		err = e.Membership.SplitShards(ctx, body.Shards)
	case "add":
		err = e.Membership.AddNode(ctx, body.Address)
	case "remove":
		err = e.Membership.RemoveNode(ctx, body.Name)
	case "replace":
		err = e.Membership.ReplaceNode(ctx, body.Name, body.Address)
	case "decommission":
		err = e.Membership.DecommissionHost(ctx, body.Name)
	case "force-recovery":
		if result["groups"], err = e.Membership.ForceRecovery(ctx, body.AcceptDataLoss); err == nil && body.AcceptDataLoss {
			err = e.Storage.RepeatDeletions(ctx)
		}
	default:
		err = newNotFoundError("unknown admin operation %q", operation)
	}
	switch {
	case errors.Is(err, membership.ErrAlreadyInitialized):
		return &client.Error{StatusCode: http.StatusConflict, Code: httpapi.CodeConflict, Message: err.Error()}
	case errors.Is(err, membership.ErrInvalidRequest):
		return newInvalidError("%v", err)
	case err == nil:
		httpapi.WriteJSON(writer, http.StatusOK, result)
	}
	return err
}
