# As ParadeDB's harness, whose database is an object that only an operator can make pods of.
apiVersion: postgresql.example.org/v1
kind: Cluster
metadata: { name: database }
spec: { instances: 2 }
