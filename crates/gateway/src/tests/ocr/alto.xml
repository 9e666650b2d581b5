<?xml version="1.0" encoding="UTF-8"?>
<alto xmlns="http://www.loc.gov/standards/alto/ns-v3#" xmlns:xlink="http://www.w3.org/1999/xlink" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://www.loc.gov/standards/alto/ns-v3# http://www.loc.gov/alto/v3/alto-3-0.xsd">
	<Description>
		<MeasurementUnit>pixel</MeasurementUnit>
		<sourceImageInformation>
			<fileName>p.png</fileName>
		</sourceImageInformation>
		<OCRProcessing ID="OCR_0">
			<ocrProcessingStep>
				<processingSoftware>
					<softwareName>tesseract 5.3.0</softwareName>
				</processingSoftware>
			</ocrProcessingStep>
		</OCRProcessing>
	</Description>
	<Layout>
		<Page WIDTH="800" HEIGHT="300" PHYSICAL_IMG_NR="0" ID="page_0">
			<PrintSpace HPOS="0" VPOS="0" WIDTH="800" HEIGHT="300">
				<ComposedBlock ID="cblock_0" HPOS="61" VPOS="61" WIDTH="326" HEIGHT="114">
					<TextBlock ID="block_0" HPOS="61" VPOS="61" WIDTH="326" HEIGHT="114">
						<TextLine ID="line_0" HPOS="62" VPOS="61" WIDTH="325" HEIGHT="57">
							<String ID="string_0" HPOS="62" VPOS="63" WIDTH="73" HEIGHT="55" WC="0.96" CONTENT="By"/><SP WIDTH="21" VPOS="63" HPOS="135"/>
							<String ID="string_1" HPOS="156" VPOS="61" WIDTH="91" HEIGHT="45" WC="0.92" CONTENT="the"/><SP WIDTH="24" VPOS="61" HPOS="247"/>
							<String ID="string_2" HPOS="271" VPOS="61" WIDTH="116" HEIGHT="45" WC="0.92" CONTENT="har-"/>
						</TextLine>
						<TextLine ID="line_1" HPOS="61" VPOS="130" WIDTH="136" HEIGHT="45">
							<String ID="string_3" HPOS="61" VPOS="130" WIDTH="136" HEIGHT="45" WC="0.92" CONTENT="bour"/>
						</TextLine>
					</TextBlock>
				</ComposedBlock>
			</PrintSpace>
		</Page>
	</Layout>
</alto>
