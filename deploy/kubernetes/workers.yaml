# Needs the secret reprise-worker, with the keys `token` and `ca.crt`.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: reprise-worker
spec:
  replicas: 10
  selector:
    matchLabels: &labels {app: reprise-worker}
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: reprise
          args:
            - farm
            - work
            - --farm=https://reprise-farm:7700
            - --token-file=/secret/token
            - --farm-ca=/secret/ca.crt
            - --state=/state
            - --jobs=$(CORES)
            - --name=$(POD)
            # The node and not the pod, so that a failure is confirmed on another machine.
            - --machine=$(NODE)
          env:
            - name: CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: state, mountPath: /state}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - name: secret
          secret: {secretName: reprise-worker, defaultMode: 288} # 0440
        # A spool that is lost with its pod costs only time: those seeds are issued again.
        - name: state
          emptyDir: {}
        - name: scratch
          emptyDir: {}
---
# Behind the sandbox, a second fence: workers reach the coordinators and DNS, and nothing reaches them.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: reprise-worker
spec:
  podSelector:
    matchLabels: {app: reprise-worker}
  policyTypes: [Ingress, Egress]
  egress:
    - to:
        - podSelector:
            matchLabels: {app: reprise-coordinator}
      ports:
        - {port: 7700}
    - ports:
        - {port: 53, protocol: UDP}
        - {port: 53, protocol: TCP}
