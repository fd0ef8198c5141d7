# From the root of the source: docker build -f deploy/Dockerfile -t relaychain .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make build
RUN mkdir /layout /layout-volume && mkdir -m 1777 /layout/tmp

FROM scratch
# This makes /tmp, which serve --backup, demo and the rescue of a node need. COPY keeps only the modes below its source.
COPY --from=build /layout/ /
# A new volume takes the owner of this directory, and would otherwise be root's.
COPY --from=build --chown=65532:65532 /layout-volume/ /var/lib/relaychain/
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/relaychain /usr/local/bin/relaychain
# A primary keeps a record in /dev/shm. Mount the machine's there, or a new container counts as a reboot.
USER 65532:65532
VOLUME /var/lib/relaychain
EXPOSE 3306 7400 7401 7401/udp
ENTRYPOINT ["/usr/local/bin/relaychain"]
CMD ["--help"]
