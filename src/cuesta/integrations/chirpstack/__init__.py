"""ChirpStack v4: the HTTP integration (JSON or Protobuf) and the gRPC API."""
