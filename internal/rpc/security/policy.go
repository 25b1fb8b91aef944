package security

import "path"

// policy lists the permissions of which a caller needs one. Keys are gRPC
// services, or full method names, which take precedence. A method that is not
// covered is denied to every certificate.
var policy = map[string][]Permission{
	"/grpc.health.v1.Health":                    {Discover},
	"/grpc.reflection.v1.ServerReflection":      {Discover},
	"/grpc.reflection.v1alpha.ServerReflection": {Discover},

	"/cellindex.v1.RoutingService": {Discover},

	"/cellindex.v1.IndexService": {AccessData},
	"/cellindex.v1.BulkService":  {AccessData},

	"/cellindex.v1.StatusService":   {Observe},
	"/cellindex.v1.RecoveryService": {Administer},

	"/cellindex.v1.BootstrapService": {Administer},

	"/cellindex.v1.BackupService":                 {Administer},
	"/cellindex.v1.BackupService/GetBackupStatus": {Observe},
	"/cellindex.peer.v1.CellBackupService":        {Replicate},

	"/cellindex.v1.AdminService":                 {Administer},
	"/cellindex.v1.AdminService/ListOperations":  {Observe},
	"/cellindex.v1.AdminService/PlanMaintenance": {Observe},

	"/cellindex.v1.MoveService":           {Administer},
	"/cellindex.v1.MoveService/GetMove":   {Observe},
	"/cellindex.v1.MoveService/ListMoves": {Observe},

	"/cellindex.peer.v1.NodeService":   {Replicate},
	"/cellindex.peer.v1.HostService":   {Replicate},
	"/cellindex.peer.v1.GossipService": {Replicate},

	"/cellindex.peer.v1.ControlService": {Replicate},

	"/cellindex.peer.v1.TransferService": {Replicate},
	"/cellindex.peer.v1.ShippingService": {Replicate},
}

// RequiredPermissions returns the permissions of which the caller of a gRPC
// method, such as "/cellindex.v1.IndexService/GetObject", needs one.
func RequiredPermissions(fullMethod string) []Permission {
	if permissions, found := policy[fullMethod]; found {
		return permissions
	}
	return policy[path.Dir(fullMethod)]
}
