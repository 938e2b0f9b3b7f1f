# One node of either role: its invitation says which. docs/containers.md says what to change.
# These manifests have been linted, and not run on a cluster.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quorate
spec:
  # Never more: two pods with one key would be a faulty node.
  replicas: 1
  serviceName: quorate
  selector:
    matchLabels:
      app.kubernetes.io/name: quorate
  template:
    metadata:
      labels:
        app.kubernetes.io/name: quorate
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: node
          image: quorate
          args:
            - node
            - $(INVITATION)
            - --election=election
            - --keys=my.key
            - --data=data
            - --certificate=/etc/quorate/tls/tls.crt
            - --certificate-key=/etc/quorate/tls/tls.key
            - --metrics=0.0.0.0:9464
          # The operator confirms the election with `kubectl attach`.
          stdin: true
          tty: true
          env:
            - name: INVITATION
              valueFrom:
                secretKeyRef:
                  name: quorate-invitation
                  key: invitation
          ports:
            - name: public
              containerPort: 8443
            - name: peers
              containerPort: 7300
            - name: metrics
              containerPort: 9464
          # No liveness probe: a node ends itself on a fatal fault, and a restart mends nothing else.
          readinessProbe:
            httpGet:
              path: /health
              port: metrics
          resources:
            requests:
              cpu: "2"
              memory: 4Gi
            limits:
              memory: 4Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: state
              mountPath: /var/lib/quorate
            - name: tls
              mountPath: /etc/quorate/tls
              readOnly: true
            - name: tmp
              mountPath: /tmp
      volumes:
        - name: tls
          secret:
            secretName: quorate-tls
            defaultMode: 288 # r--r-----
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests:
            storage: 50Gi
---
apiVersion: v1
kind: Service
metadata:
  name: quorate
spec:
  type: LoadBalancer
  # Keeps members' own network addresses.
  externalTrafficPolicy: Local
  # A node becomes ready only once its peers can reach it.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: quorate
  ports:
    - name: public
      port: 8443
      targetPort: public
