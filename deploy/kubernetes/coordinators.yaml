# Needs two secrets: reprise-database, with the keys `url` and `ca.crt` (the database's authority), and
# reprise-tls, of type kubernetes.io/tls, with a certificate for the name reprise-farm and for whatever
# name users reach the farm by. A third, reprise-store, has REPRISE_STORE and the AWS_* variables.
# Without it, builds stay in the database.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: reprise-coordinator
spec:
  replicas: 3
  selector:
    matchLabels: &labels {app: reprise-coordinator}
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: *labels
      containers:
        - name: coordinator
          image: reprise
          args: [farm, serve, "--listen=0.0.0.0:7700", --tls-certificate=/tls/tls.crt, --tls-key=/tls/tls.key]
          envFrom:
            - secretRef: {name: reprise-store, optional: true}
          env:
            - name: REPRISE_DATABASE
              valueFrom:
                secretKeyRef: {name: reprise-database, key: url}
            - {name: PGSSLMODE, value: verify-full}
            - {name: PGSSLROOTCERT, value: /database/ca.crt}
          ports:
            - {name: https, containerPort: 7700}
          # Liveness does not ask the database, so a failover restarts no coordinator.
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "1", memory: 512Mi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /tls, readOnly: true}
            - {name: database, mountPath: /database, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tmp
          emptyDir: {}
        - name: tls
          secret: {secretName: reprise-tls}
        - name: database
          secret:
            secretName: reprise-database
            items: [{key: ca.crt, path: ca.crt}]
---
apiVersion: v1
kind: Service
metadata:
  name: reprise-farm
spec:
  selector: {app: reprise-coordinator}
  ports:
    - {name: https, port: 7700, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: reprise-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: reprise-coordinator}
