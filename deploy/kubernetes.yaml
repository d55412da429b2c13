# Four ranks and one spare. Set the image and the target, and create the token first:
#   head -c 32 /dev/urandom | base64 |
#     kubectl create secret generic stepmark-token --from-file=token=/dev/stdin
# For a new job only, allow its creation during the next 30 minutes:
#   kubectl create configmap stepmark-new-job --from-literal=DEADLINE=$(($(date +%s) + 1800))
# docs/schedulers.md explains the rest.
apiVersion: v1
kind: ConfigMap
metadata:
  name: stepmark-resume
data:
  DEADLINE: "0" # Empty storage is an error.
---
apiVersion: v1
kind: Service
metadata:
  name: stepmark
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app: stepmark
  ports:
    - {name: coordinator, port: 7450}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: stepmark
spec:
  serviceName: stepmark
  replicas: 5
  podManagementPolicy: Parallel
  updateStrategy:
    type: OnDelete # Ranks with different code are refused, so restart all pods together.
  selector:
    matchLabels:
      app: stepmark
  template:
    metadata:
      labels:
        app: stepmark
    spec:
      terminationGracePeriodSeconds: 120 # SIGTERM commits a checkpoint first.
      shareProcessNamespace: true # The pause container reaps the workers of killed agents.
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 1000, fsGroup: 1000}
      affinity:
        podAntiAffinity: # Each pod counts as one failure domain.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: stepmark
      containers:
        - name: stepmark
          image: registry.example/training:1 # Has stepmark, and train.py in its working directory.
          command: [stepmark, node]
          args:
            - train.py:train
            - --workers=4
            - --create # Until STEPMARK_CREATE_DEADLINE.
            - --keep-serving # A StatefulSet restarts a container that exits.
            - --join=stepmark-0.stepmark,stepmark-1.stepmark,stepmark-2.stepmark
            - --host=$(POD_NAME).stepmark
            - --dir=/var/lib/stepmark/run
          envFrom: # The last source of a variable takes precedence.
            - {prefix: STEPMARK_CREATE_, configMapRef: {name: stepmark-resume}}
            - {prefix: STEPMARK_CREATE_, configMapRef: {name: stepmark-new-job, optional: true}}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: STEPMARK_TOKEN_FILE
              value: /etc/stepmark/token
          resources:
            requests: {cpu: "2", memory: 4Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/stepmark}
            - {name: token, mountPath: /etc/stepmark, readOnly: true}
      volumes:
        - name: token
          secret: {secretName: stepmark-token, defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
