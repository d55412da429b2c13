# Twelve ranks on nodes that come and go. A pod's data ends with it, so any three may be lost at
# once, and only the archive outlives them all. Set the image, the target and the archive, and
# create the token and the deadline for the job's creation first, as docs/schedulers.md shows.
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
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: stepmark
spec:
  maxUnavailable: 2
  selector:
    matchLabels:
      app: stepmark
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: stepmark
spec:
  serviceName: stepmark
  replicas: 12
  podManagementPolicy: Parallel
  updateStrategy:
    type: OnDelete # A rolling update would mix ranks with different code.
  selector:
    matchLabels:
      app: stepmark
  template:
    metadata:
      labels:
        app: stepmark
    spec:
      terminationGracePeriodSeconds: 120 # SIGTERM moves the pod's rank and data.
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
            - --workers=12
            - --create # Only until STEPMARK_CREATE_DEADLINE.
            - --archive=s3://bucket/run-1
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
            - name: STEPMARK_CREATE_DEADLINE
              valueFrom:
                configMapKeyRef: {name: stepmark-create, key: deadline}
          resources: # A pod takes a second rank only if both fit in its memory limit.
            requests: {cpu: "2", memory: 8Gi, ephemeral-storage: 20Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/stepmark}
            - {name: token, mountPath: /etc/stepmark, readOnly: true}
      volumes:
        - name: data
          emptyDir: {}
        - name: token
          secret: {secretName: stepmark-token, defaultMode: 288} # 0440
