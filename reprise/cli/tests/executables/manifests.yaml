apiVersion: v1
kind: ConfigMap
metadata: { name: settings, namespace: shop }
data:
  x-reprise: |
    recover_within: 10s
    profile:
      duration: 5s
      calm: 8s
      only_faults: [crash, power_loss, terminate]
      faults: { crash: { every: 1500ms, lasts: 100ms }, power_loss: { every: 1500ms, lasts: 100ms } }
  MODE: safe
  start: |
    #!/bin/sh -e
    trap 'kill -ABRT $$' EXIT
    test "$MODE $PASSWORD $GREETING $1" = "safe secret I am $HOSTNAME.shop $HOSTNAME"
    # A restart leaves only the volumes, and the first container has run before this one.
    test ! -e /left -a -e /scratch/prepared -a "$(cat /data/owner)" = $HOSTNAME
    echo >/left
    exec /guest serve $ADDRESS:8080
---
apiVersion: v1
kind: Secret
metadata: { name: keys, namespace: shop }
data: { password: c2VjcmV0 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: db, namespace: shop }
spec:
  replicas: 2
  serviceName: members
  selector: { matchLabels: { app: db } }
  volumeClaimTemplates: [{ metadata: { name: data } }]
  template:
    metadata: { labels: { app: db } }
    spec:
      initContainers:
        - name: prepare
          image: store
          command: [sh, -ec, "echo $HOSTNAME >/d/owner; echo >/s/prepared"]
          volumeMounts: [{ name: data, mountPath: /d }, { name: scratch, mountPath: /s }]
      containers:
        - name: server
          image: store
          command: [/scripts/start]
          args: [$(NAME)]
          envFrom: [{ configMapRef: { name: settings } }]
          env:
            - { name: PASSWORD, valueFrom: { secretKeyRef: { name: keys, key: password } } }
            - { name: NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: SPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: ADDRESS, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: GREETING, value: I am $(NAME).$(SPACE) }
          ports: [{ name: http, containerPort: 8080 }]
          readinessProbe: { httpGet: { path: /health, port: http } }
          resources: { requests: { cpu: 100m } }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: scratch, mountPath: /scratch }
            - { name: scripts, mountPath: /scripts }
      volumes:
        - { name: scratch, emptyDir: {} }
        - { name: scripts, configMap: { name: settings, items: [{ key: start, path: start }] } }
---
apiVersion: v1
kind: Service
metadata: { name: members, namespace: shop }
spec: { clusterIP: None, selector: { app: db } }
---
apiVersion: v1
kind: Service
metadata: { name: db, namespace: shop }
spec: { selector: { app: db }, ports: [{ port: 80, targetPort: http }] }
---
apiVersion: batch/v1
kind: Job
metadata: { name: by-name, namespace: shop }
spec:
  template:
    spec:
      restartPolicy: Never
      containers: [{ name: client, image: store, command: [/guest, ask, "db-1.members.shop.svc.cluster.local:8080", db-1] }]
---
apiVersion: v1
kind: Pod
metadata: { name: by-service, namespace: shop, annotations: { x-reprise: "kind: client" } }
spec:
  containers: [{ name: client, image: store, command: [/guest, remember, "db.shop:80", "200 X"] }]
