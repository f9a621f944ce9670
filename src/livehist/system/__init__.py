"""Operating system services: durable files, system calls and process confinement."""
