# The login service. Build its page and then this image in the repository's root:
#     apps/login/scripts/build
#     podman build -f deploy/login.Containerfile --build-context page=apps/login/dist/browser -t splitpass-login .
FROM docker.io/library/rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile production --locked --package splitpass-login

FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/production/splitpass-login /usr/local/bin/splitpass-login
COPY --from=page . /usr/local/share/splitpass-login
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/splitpass-login"]
CMD ["serve", "--config=/etc/splitpass/login.json"]
