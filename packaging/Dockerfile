# Build it in the unpacked server archive. See docs/containers.md.
FROM eclipse-temurin:25-jre
COPY bin /opt/cedartx/bin
COPY lib /opt/cedartx/lib
RUN install -d -o 10001 -g 10001 -m 0770 /data /counter
ENV PATH=/opt/cedartx/bin:$PATH
# Exposes a restored copy of /data, so it must be another volume.
ENV CEDARTX_GROWTH_DIRECTORY=/counter
USER 10001:10001
VOLUME /data /counter
EXPOSE 7400 7401
ENTRYPOINT ["cedartx"]
