# Four ranks and one spare. Set the image and the target, and create the token first:
#   head -c 32 /dev/urandom | base64 |
#     kubectl create secret generic stepmark-token --from-file=token=/dev/stdin
# Empty storage is an error. docs/schedulers.md shows how to create a new job.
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
          command: # The file allows one start to create the job, and is lost with the volume.
            - sh
            - -c
            - |
              if rm /var/lib/stepmark/create 2>/dev/null; then set -- --create "$@"; fi
              exec stepmark node "$@"
            - stepmark
          args:
            - train.py:train
            - --workers=4
            - --keep-serving # A StatefulSet restarts a container that exits.
            - --join=stepmark-0.stepmark,stepmark-1.stepmark,stepmark-2.stepmark,stepmark
            - --host=$(POD_NAME).stepmark
            - --dir=/var/lib/stepmark/run
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: STEPMARK_TOKEN_FILE
              value: /etc/stepmark/token
          resources: # A pod takes a second rank only if both fit in its memory limit.
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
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
