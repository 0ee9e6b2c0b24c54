resources:
  - coordinators.yaml
  - workers.yaml
images:
  # Where you pushed the image that the Dockerfile makes.
  - {name: reprise, newName: registry.example.com/reprise, newTag: "0.1.0"}
