# From the root of a checkout: docker build --file packaging/deploy/Dockerfile --tag varve .
FROM debian:12 AS build
RUN apt-get update && apt-get install --yes --no-install-recommends make
COPY . /varve
RUN make --directory /varve deb

FROM debian:12-slim
# A fixed id lets a volume be given to the user before the image has run.
RUN useradd --system --uid 740 --user-group --no-create-home varve
RUN --mount=from=build,source=/varve/build,target=/built \
    apt-get update && \
    apt-get install --yes --no-install-recommends ca-certificates /built/varve_*.deb && \
    rm -r /var/lib/apt/lists/* && \
    install --directory --owner varve --group varve /var/cache/varve
USER 740
ENV VARVE_LISTEN=0.0.0.0:7400 VARVE_CACHE_DIR=/var/cache/varve
EXPOSE 7400 8400 9400
ENTRYPOINT ["varve"]
CMD ["serve"]
