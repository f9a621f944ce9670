"""The service that lists, describes and reads the files under a node's storage roots."""
